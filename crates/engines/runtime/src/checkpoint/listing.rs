//! What a tree of folders holds.

use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

/// Paths are relative to the root of the tree.
#[derive(Default, PartialEq)]
pub struct Listing {
    /// Each comes after its parent.
    pub folders: Vec<String>,
    /// Each with its size.
    pub files: Vec<(String, u64)>,
    /// When a file was last written.
    modified: Option<SystemTime>,
}

impl Listing {
    /// Lists all that is below `root`.
    pub fn of(root: &Path) -> io::Result<Self> {
        let mut listing = Self::default();
        listing.add(root, "")?;
        Ok(listing)
    }

    fn add(&mut self, folder: &Path, prefix: &str) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let (name, metadata) = (format!("{prefix}{}", entry.file_name().display()), entry.metadata()?);
            if metadata.is_dir() {
                self.folders.push(name.clone());
                self.add(&entry.path(), &(name + "/"))?;
            } else {
                self.files.push((name, metadata.len()));
                self.modified = self.modified.max(metadata.modified().ok());
            }
        }
        Ok(())
    }
}
