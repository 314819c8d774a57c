//! Tables that only an earlier build could make.

mod inherited;
