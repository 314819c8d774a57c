# Changes to fault tests

When a fault test fails, the system is mended, not the test. Sometimes a test is itself wrong, or asserts behaviour that
was changed on purpose. It is then replaced by one as strict, and someone who did not write the change checks that. This
file lists those changes.

| test | what changed, and why | checked |
|---|---|---|
| `log::lease`: the two switchover tests | They gave the order with a member's certificate, which is now refused. They use the administrator's; nothing else differs | pending |
