# Backups held the password of the key file

`file_key_management_filekey` is left out of the options that go with a backup. But `mariadb-backup` writes an encryption plugin's settings into `backup-my.cnf`, and that file was in every checkpoint and archive.
A reviewer of operations found it at da5c29de.

It is now removed once the copy has been prepared. Each start also removes it from rows that came from an earlier build's checkpoint or backup.

Test: `backup::secrets::the_password_of_the_key_file_is_in_no_backup`.

Cost: none. Backups that exist keep the file, so the changelog says to change that password.
