//! Connecting to an engine that speaks MySQL's protocol.

use std::net::SocketAddr;

use anyhow::Context;
use async_trait::async_trait;
use synod_config::Login;
use synod_mysql_protocol::client::{Connection, Error, Options, Tls};

use super::{LoginFailure, SqlClient};

const ACCESS_DENIED: u16 = 1045;

pub struct MySqlClient;

#[async_trait(?Send)]
impl SqlClient for MySqlClient {
    async fn ensure_database(
        &self,
        address: &str,
        login: &Login,
        authority: Option<&[u8]>,
    ) -> Result<(), LoginFailure> {
        let tls = authority.map(Tls::trusting).transpose().context("cannot use the cluster's ca.pem");
        let tls = tls.map_err(LoginFailure::Lasting)?;
        let options = Options { tls, ..Options::new(address, &login.user, &login.password) };
        let attempt = async {
            let mut connection = Connection::open(&options).await?;
            // Only a primary hands out IDs, and its reads wait for a majority.
            connection.query("SELECT synod_txn_id()").await?;
            let databases = connection.query("SHOW DATABASES").await?.text();
            if !databases.iter().flatten().any(|name| *name == login.database) {
                connection.query(self.create_database(&login.database)).await?;
            }
            Ok(())
        };
        attempt.await.map_err(|error: Error| match error.code() {
            Some(ACCESS_DENIED) => LoginFailure::Lasting(error.into()),
            _ => LoginFailure::Passing(error.into()),
        })
    }

    fn create_database(&self, database: &str) -> String {
        format!("CREATE DATABASE IF NOT EXISTS `{database}`")
    }

    fn command(&self, address: SocketAddr, user: &str, quoted_password: &str, database: &str) -> String {
        format!("mysql -h {} -P {} -u {user} -p{quoted_password} {database}", address.ip(), address.port())
    }
}
