//! Clusters of real MariaDB servers.

mod copies;
