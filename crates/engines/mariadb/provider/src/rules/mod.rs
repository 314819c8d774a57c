//! What the primary refuses, because it would make members differ or would crash one.

pub mod databases;
pub mod definitions;
pub mod depth;
pub mod examined;
pub mod expressions;
pub mod foreign_keys;
pub mod portions;
pub mod replacements;
pub mod statement_text;
pub mod table_rules;
pub mod unlogged;
pub mod upserts;
pub mod variables;
