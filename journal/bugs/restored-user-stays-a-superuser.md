# A restore left the application's user a superuser

An independent test of backups restored with `--password`, for a user that had been the superuser. The statement only added rights. It now says `NOSUPERUSER`, and lifts the old password's expiry.
The owner of the catalogs and the store's role cannot be ordinary ones, so a restore refuses them as that user. Other rights that an administrator had given stay, like the rest of the data.

The opposite mistake was there too. An ordinary role named `synod_tools` or `synod_store` was made a superuser, and so were in effect its members. A restore now renames the first, and an adoption refuses the second.

The refusals are the only cost. Tests: the script of this name, and `postgres-ordinary-role-takes-synods-name`.
