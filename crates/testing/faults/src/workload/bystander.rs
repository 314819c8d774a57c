//! Clients whose answers are not recorded, but whose work the members must copy along with the rest. It is checked
//! where logs are compared line by line, and where the members' rows are.

use std::time::Duration;

use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;

use super::Context;
use super::session::Session;

const PATIENCE: Duration = Duration::from_secs(12);
/// With its before image, and twenty times a second, this adds up to 10 MB of log a second.
const BALLAST_BYTES: usize = 256 << 10;

/// Makes, fills and drops tables.
pub fn change_schema(context: &Context, rng: StdRng) {
    repeat(context, rng, Duration::from_millis(400), |database, rng| {
        let table = format!("{database}.scratch_{}", rng.random_range(0..4));
        if rng.random_ratio(1, 3) {
            return format!("DROP TABLE IF EXISTS {table}");
        }
        let create = format!("CREATE TABLE IF NOT EXISTS {table} (id BIGINT NOT NULL PRIMARY KEY)");
        format!("{create}; INSERT INTO {table} VALUES ({})", rng.random::<u32>())
    });
}

/// Rewrites a few large rows. A member that is away for seconds then lacks more than its peers keep in memory.
pub fn add_ballast(context: &Context, rng: StdRng) {
    repeat(context, rng, Duration::from_millis(100), |database, rng| {
        let (table, id) = (format!("{database}.ballast"), rng.random_range(0..8));
        let long_text = context.dialect().long_text();
        let text = Alphanumeric.sample_string(rng, BALLAST_BYTES);
        format!(
            "CREATE TABLE IF NOT EXISTS {table} (id BIGINT NOT NULL PRIMARY KEY, filling {long_text} NOT NULL); \
             BEGIN; DELETE FROM {table} WHERE id = {id}; INSERT INTO {table} VALUES ({id}, '{text}'); COMMIT"
        )
    });
}

fn repeat(
    context: &Context,
    mut rng: StdRng,
    pause: Duration,
    request: impl Fn(&str, &mut StdRng) -> String,
) {
    while context.pause(pause, &mut rng) {
        if let Ok(mut session) = Session::open(&context.target, None, PATIENCE) {
            while session.query(&request(&context.target.database, &mut rng)).is_ok()
                && context.pause(pause, &mut rng)
            {}
        }
    }
}
