# `synod up` failed if TLS was required

**How it showed.** A tester of the promises found it. With `store.require_tls = true`, `synod up` said that a healthy cluster takes no writes, and never made `--database`.

**Cause.** It logged in without TLS. So did `synod load --dir`, unless it was given `--tls-ca`.

**Fix.** Both trust the authority in `admin.toml`, if a member in the folder insists on TLS.

**Test.** `protocol::up_and_load_use_tls_where_it_is_required`.

**Cost.** None. `synod load --config` and `--address` still need `--tls-ca`.
