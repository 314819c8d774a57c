//! From bytes to a [`ast::Statement`], one statement of a query at a time.
//!
//! The parser borrows from the query and takes time and memory in proportion to it. It accepts
//! only what the rest of the crate carries out: SQL that is known but outside the subset is error
//! 1235, anything else 1064. Nesting is bounded, so no later walk of a tree can overflow the stack.

pub mod ast;
mod data;
mod expr;
mod keyword;
mod lexer;
mod parser;
mod schema;
mod session;
mod shape;
#[cfg(test)]
mod tests;

pub use parser::Parser;
pub use shape::{Parameters, lift_literals};
