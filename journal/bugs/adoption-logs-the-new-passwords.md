# Adoption wrote the new passwords into the old PostgreSQL's log

- **Found by** an independent test of moving a database in.
- **How it showed.** With `log_statement = ddl`, that log had the chosen password and the superuser's.
- **Cause.** `CREATE ROLE` had them as text.
- **Fix.** It has their SCRAM verifiers.
- **Cost.** Nothing. A weak password can still be guessed from a logged verifier.
- **Test.** `tests/fixed-bugs/adoption-logs-the-new-passwords.py` shows it.
