//! Reads the operator's option file and those that it includes, for what the server does not tell of them.
//!
//! The server passes over an included file that it cannot use, and runs without those options. And it prints all options on one
//! line, where a value with ` --` looks like two.

use std::fs;
use std::path::Path;

use crate::Error;
use crate::error::at;

/// The server follows ten levels of includes, and the operator's file is itself included.
const MAX_DEPTH: usize = 9;
const SEPARATOR: &str = " --";

/// The options of all groups whose values have the separator, each as `name=value`.
pub(crate) struct OptionFiles(Vec<String>);

impl OptionFiles {
    /// Fails unless the server would read all of the files, wherever it runs.
    pub(crate) fn read(file: &Path) -> Result<Self, Error> {
        let mut files = Self(Vec::new());
        files.add(file, 0).map(|()| files)
    }

    fn add(&mut self, file: &Path, depth: usize) -> Result<(), Error> {
        let ignored = |file: &Path, advice| Err(Error::IgnoredFile(file.into(), advice));
        if depth > MAX_DEPTH {
            return ignored(file, "include it through fewer other files");
        }
        let bytes = fs::read(file).map_err(at(file))?;
        check_encoding(file, &bytes)?;
        let mut has_group = false;
        for line in String::from_utf8_lossy(&bytes).lines().map(str::trim) {
            match line.split_once(char::is_whitespace).map(|(word, rest)| (word, Path::new(rest.trim()))) {
                Some(("!include" | "!includedir", path)) if path.is_relative() => {
                    return ignored(path, "include it by its full path");
                }
                Some(("!include", path)) => self.add(path, depth + 1)?,
                Some(("!includedir", path)) => {
                    for entry in fs::read_dir(path).map_err(at(path))? {
                        let file = entry.map_err(at(path))?.path();
                        if file.extension().is_some_and(|it| it == "cnf") {
                            self.add(&file, depth + 1)?;
                        }
                    }
                }
                _ if line.is_empty() || line.starts_with(['#', ';', '!']) => {}
                _ if line.starts_with('[') => has_group = true,
                _ if !has_group => return ignored(file, "put the line `[mariadbd]` before them"),
                _ => self.0.extend(as_printed(line).filter(|it| it.contains(SEPARATOR))),
            }
        }
        Ok(())
    }

    /// The options in what `--print-defaults` has `printed`, each as `name` or `name=value`.
    pub(crate) fn split(&self, printed: &str) -> Vec<String> {
        let mut rest = printed.split_once("\n--").map(|(_heading, rest)| rest);
        let mut options = Vec::new();
        while let Some(text) = rest {
            let is_next = |option: &&String| {
                text.strip_prefix(*option).is_some_and(|it| it.starts_with(SEPARATOR) || it.trim().is_empty())
            };
            let known = self.0.iter().filter(is_next).map(String::len).max().unwrap_or(0);
            let end = text[known..].find(SEPARATOR).map(|at| known + at);
            options.push(text[..end.unwrap_or(text.len())].trim().into());
            rest = end.map(|end| &text[end + SEPARATOR.len()..]);
        }
        options
    }
}

/// A line with a value, as the server prints it: without its comment, its quotes and its escapes.
fn as_printed(line: &str) -> Option<String> {
    let (mut quote, mut is_escaped) = (None, false);
    let comment = line.find(|letter| {
        if matches!(letter, '\'' | '"') && !is_escaped && quote.is_none_or(|it| it == letter) {
            quote = quote.xor(Some(letter));
        }
        is_escaped = quote.is_some() && letter == '\\' && !is_escaped;
        quote.is_none() && letter == '#'
    });
    let (name, value) = line[..comment.unwrap_or(line.len())].split_once('=')?;
    let value = value.trim();
    let unquoted = ['\'', '"'].iter().find_map(|&it| value.strip_prefix(it)?.strip_suffix(it));
    let (mut letters, mut printed) = (unquoted.unwrap_or(value).chars(), format!("{}=", name.trim()));
    while let Some(letter) = letters.next() {
        match (letter == '\\').then(|| letters.next()).flatten() {
            None => printed.push(letter),
            Some('n') => printed.push('\n'),
            Some('t') => printed.push('\t'),
            Some('r') => printed.push('\r'),
            Some('b') => printed.push('\x08'),
            Some('s') => printed.push(' '),
            Some(plain @ ('"' | '\'' | '\\')) => printed.push(plain),
            Some(other) => printed.extend(['\\', other]),
        }
    }
    Some(printed)
}

/// The server takes a file with only carriage returns for one line, and so silently ignores its options.
fn check_encoding(file: &Path, bytes: &[u8]) -> Result<(), Error> {
    let fault = match bytes[..] {
        [0xef, 0xbb, 0xbf, ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "a byte-order mark",
        _ if bytes.contains(&0) => "zero bytes, as in UTF-16",
        _ if bytes.windows(2).any(|pair| pair[0] == b'\r' && !b"\r\n".contains(&pair[1])) => {
            "carriage returns as line ends"
        }
        _ => return Ok(()),
    };
    Err(Error::Encoding(file.into(), fault))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_with_dashes_stays_one_option() {
        let lines = [r#"a = "DO 1 --one # two" # three"#, r"b = DO 2\s--c=3\nDO 4"];
        let files = OptionFiles(lines.into_iter().filter_map(as_printed).collect());
        let printed = "the following arguments:\n--a=DO 1 --one # two --c=3 --b=DO 2 --c=3\nDO 4 --d \n";
        assert_eq!(files.split(printed), ["a=DO 1 --one # two", "c=3", "b=DO 2 --c=3\nDO 4", "d"]);
    }
}
