//! The store's promises, tested through its public interface.

mod bank;
mod before_images;
mod disk;
mod isolation;
mod limits;
mod model;
mod parts;
mod records;
mod replica;
mod schema;
mod verdicts;
