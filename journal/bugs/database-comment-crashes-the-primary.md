# A database's long comment crashed the primary

`CREATE DATABASE d COMMENT '€€€...'` with 1,024 characters crashed the primary, as it does a stock server. The server counts characters, and then
copies the comment into room for 1,024 bytes. With fewer it only overwrites its heap. A statement about a database is now refused if it is not ASCII
and may take more than 1,024 bytes. Who found it was not recorded.

Test: `mariadb::schema::caches::a_databases_comment_that_would_overflow_the_cache_is_refused`. Cost: that refusal, which counts the whole statement, and three
bytes for each unless the client speaks UTF-8.
