//! Declaring Synod's functions in the adopted databases.

use synod_postgres_shared::Door;

use crate::Error;
use crate::folder::founding::functions_sql;
use crate::instance::Instance;
use crate::offline::standby::LOOK_EVERY;

/// It lies in the data directory, and so in copies of it, until this member has seen to Synod's functions.
pub const LACKS_FUNCTIONS: &str = "synod_lacks_functions";

/// Gives each database Synod's functions, once this member is the primary. The origin could not, for lack of the library.
pub(crate) fn add_functions(instance: &Instance) -> Result<(), Error> {
    let server = &instance.server;
    while server.data.join(LACKS_FUNCTIONS).exists() && !server.memory().is_over() {
        if server.memory().door() != Door::Primary {
            std::thread::sleep(LOOK_EVERY);
            continue;
        }
        let databases = "SELECT oid FROM pg_database WHERE datconnlimit <> -2 ORDER BY oid DESC";
        for database in server.any_session()?.query(databases, &[])? {
            declare_functions(&mut server.session_in(database.get(0))?)?;
        }
        server.data.remove(LACKS_FUNCTIONS)?;
    }
    Ok(())
}

/// No setting keeps every event trigger from firing before version 17. So they are disabled, as only this transaction sees.
fn declare_functions(session: &mut postgres::Client) -> Result<(), postgres::Error> {
    let mut transaction = session.transaction()?;
    if transaction.query_one("SELECT to_regproc('synod_role') IS NULL", &[])?.get(0) {
        let triggers = transaction.query("SELECT oid, evtenabled FROM pg_event_trigger FOR UPDATE", &[])?;
        let switch = "UPDATE pg_event_trigger SET evtenabled = $2 WHERE oid = $1";
        for trigger in &triggers {
            transaction.execute(switch, &[&trigger.get::<_, u32>(0), &b'D'.cast_signed()])?;
        }
        transaction.batch_execute(&functions_sql())?;
        for trigger in &triggers {
            transaction.execute(switch, &[&trigger.get::<_, u32>(0), &trigger.get::<_, i8>(1)])?;
        }
    }
    transaction.commit()
}
