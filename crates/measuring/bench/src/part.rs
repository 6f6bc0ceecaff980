//! A generator's place among those that share a run.

use std::str::FromStr;

/// One of several generators that share a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub(crate) index: u32,
    pub(crate) of: u32,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, of: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let part = text.split_once('/').and_then(|(index, of)| {
            Some(Part { index: index.parse().ok()?, of: of.parse().ok()? })
        });
        part.filter(|part| part.index < part.of).ok_or("write I/N with I below N, such as 0/4")
    }
}
