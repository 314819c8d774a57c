//! What `synod store` does before it becomes `mariadbd`: it writes the server's settings, installs a data
//! directory if there is none, and recovers the position of one that exists. Backups are made here too, for a
//! peer's rebuild, and turned into the rows that a cluster is founded with.
//!
//! ```text
//! engine/        the data directory, which the runtime replaces in a rebuild
//! my.cnf         the server's settings; written at each start, like the next two
//! init.sql       the member's users and SQL functions
//! plugins/       links to the server's own plugins, and to Synod's library
//! synod-options.cnf   the operator's options as they were at the start, for backups
//! mariadb.sock   where the system user who runs the store logs in, with all privileges
//! files/         the only folder in which SQL may read and write files
//! tmp/           the server's temporary files, and after an orderly stop the times of its other files
//! ```

#![forbid(unsafe_code)]

mod adopt;
mod backup;
mod before;
mod changes;
mod columns;
mod definitions;
mod error;
pub mod following;
mod footprint;
mod founding;
mod frm;
mod half_drop;
mod indexes;
mod launch;
mod marker;
mod option_files;
mod options;
mod origin;
mod preload;
mod programs;
mod replay;
mod schema_files;
pub mod settings;
mod stamp;
mod texts;
mod time_zone;
mod tokens;
mod triggers;
mod unflushed;
mod users;
mod void_changes;

pub use adopt::Adopted;
pub use backup::{checkpoint, stream, stream_bytes, supplement, unpack};
pub use before::Before;
pub use changes::changes_of_behaviour;
pub use columns::DefinedColumn;
pub use definitions::find_damaged_definition;
pub use error::Error;
pub use footprint::{Footprint, SUM_FOREIGN_KEYS, is_about_tables};
pub use founding::{Founding, replace_file};
pub use frm::{Definition, Versioning};
pub use half_drop::HalfDrop;
pub use indexes::Indexes;
pub use launch::{BINARY_VARIABLE, CONFIG_VARIABLE, Launcher, is_data_directory};
pub use marker::Marker;
pub use options::Options;
pub use origin::{check_origin, note_stop, start_pulse};
pub use preload::stop_preloading;
pub use programs::Programs;
pub use replay::Feed;
pub use schema_files::{Changes, REHEARSAL, SchemaFiles, meaning};
pub use stamp::Stamp;
pub use texts::Texts;
pub use tokens::{are_comments_run_everywhere, are_comments_set_apart, in_lower_case, tokens};
pub use unflushed::Unflushed;
pub use users::{
    CHANGE_OF_USERS, DOUBTFUL_USERS, LOGGED_USERS, outdated_former_users, reapply_entry, recorded_entries,
};
pub use void_changes::VoidChanges;
