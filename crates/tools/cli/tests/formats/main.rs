//! Nothing that a release stores or sends may change in a way that its neighbours cannot read.
//!
//! `layouts` compares the definition of every encoded type with the released one. `bytes` pins what those
//! definitions come to, so that a change in the encoding or in a library shows too.

mod bytes;
mod layouts;
