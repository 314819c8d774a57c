//! Random text from a grammar, of which each seed uses a part of its own.
//!
//! A rule is a name and a colon, and then its alternatives: one on each indented line, or several with ` | ` between
//! them. A line that ends in `\` goes on, and one that starts with `--` is a comment. A later rule replaces
//! an earlier one of the same name.
//!
//! | in an alternative | stands for |
//! |---|---|
//! | `{rule}` | one of that rule's alternatives |
//! | `{rule*4}` | one to four of them |
//! | `{@rule}` | one of them, and the same wherever this alternative names it |
//! | `{3..9}` | a number |
//! | `[text]` | that text, one time in three |
//! | `5* ` at its start | its weight |
//!
//! The seed draws the weight of an alternative that has none, and that is often zero. Features that hide each other
//! are then sometimes apart, and rare ones are sometimes common. This is Groce and others' *swarm testing*.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// What a seed draws a weight from.
const WEIGHTS: [u32; 8] = [0, 0, 0, 1, 1, 1, 4, 12];
/// Statements nest no deeper than this. Below it a rule takes its first alternative, which must not lead back to it.
const MAX_DEPTH: u32 = 9;

struct Alternative {
    weight: u32,
    text: String,
}

/// The rules, with one seed's weights. The grammars are our own, so a mistake in one is a panic.
pub struct Grammar {
    rules: BTreeMap<String, Vec<Alternative>>,
}

impl Grammar {
    /// Reads the rules, and draws the weights that they leave open.
    pub fn new(source: &str, rng: &mut StdRng) -> Grammar {
        let mut rules: Vec<(String, Vec<Alternative>)> = Vec::new();
        let source = source.split("\\\n").map(str::trim_start).collect::<String>();
        for mut line in source.lines().filter(|line| !line.trim_start().starts_with("--")) {
            if line.starts_with(char::is_alphabetic) {
                let (name, rest) = line.split_once(':').expect("a rule starts with a name and a colon");
                rules.push((name.into(), Vec::new()));
                line = rest;
            }
            for text in line.split(" | ").map(str::trim).filter(|text| !text.is_empty()) {
                let (_, alternatives) = rules.last_mut().expect("an alternative belongs to a rule");
                alternatives.push(Alternative::new(text, rng));
            }
        }
        for (_, alternatives) in &mut rules {
            if alternatives.iter().all(|alternative| alternative.weight == 0) {
                alternatives.iter_mut().for_each(|alternative| alternative.weight = 1);
            }
        }
        Grammar { rules: rules.into_iter().collect() }
    }

    /// One random text of a rule.
    pub fn draw(&self, rule: &str, rng: &mut StdRng) -> String {
        self.expand_rule(rule, 0, rng)
    }

    fn expand_rule(&self, rule: &str, depth: u32, rng: &mut StdRng) -> String {
        let alternatives = self.rules.get(rule).unwrap_or_else(|| panic!("no rule is called `{rule}`"));
        let mut alternative = alternatives.choose_weighted(rng, |it| it.weight).expect("one has a weight");
        if depth > MAX_DEPTH && alternative.text.contains('#') {
            alternative = &alternatives[0];
        }
        let mut rest = alternative.text.as_str();
        let mut bound = BTreeMap::new();
        let mut text = String::new();
        while let Some(at) = rest.find(['{', '[', ']']) {
            text += &rest[..at];
            let bracket = &rest[at..=at];
            rest = &rest[at + 1..];
            if bracket == "{" {
                let (reference, after) = rest.split_once('}').expect("a brace is closed");
                text += &match reference.strip_prefix('@') {
                    Some(rule) => {
                        bound.entry(rule).or_insert_with(|| self.expand_rule(rule, depth + 1, rng)).clone()
                    }
                    None => self.expand_reference(reference, depth + 1, rng),
                };
                rest = after;
            } else if bracket == "[" && !rng.random_ratio(1, 3) {
                rest = rest.split_once(']').expect("a bracket is closed").1;
            }
        }
        text + rest
    }

    fn expand_reference(&self, reference: &str, depth: u32, rng: &mut StdRng) -> String {
        let number = |text: &str| text.parse::<u64>().expect("a bound is a number");
        if let Some((least, most)) = reference.split_once("..") {
            return rng.random_range(number(least)..=number(most)).to_string();
        }
        let (rule, most) = reference.split_once('*').unwrap_or((reference, "1"));
        let count = rng.random_range(1..=number(most));
        (0..count).map(|_| self.expand_rule(rule, depth, rng)).collect::<Vec<_>>().join(" ")
    }
}

impl Alternative {
    fn new(text: &str, rng: &mut StdRng) -> Alternative {
        if let Some((weight, text)) = text.split_once("* ")
            && let Ok(weight) = weight.parse()
        {
            return Alternative { weight, text: text.into() };
        }
        Alternative { weight: WEIGHTS[rng.random_range(0..WEIGHTS.len())], text: text.into() }
    }
}
