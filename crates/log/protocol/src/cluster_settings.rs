//! The settings that can change the result of a command, and that therefore live in the log.
//!
//! They are part of the [`Membership`](crate::Membership). So a change takes effect at one slot on
//! every replica, a replay sees the values that held at the time, and every role and client learns
//! them as it learns of new members. A node's own [`Settings`](crate::Settings) never decide a result.
//!
//! To add a setting, give it a field in [`ClusterSettings`] and a variant in [`Setting`], and follow
//! the compiler. `gridlog settings`, the status and the simulator go through all the variants.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// Execution reads these from its own replicated state, as of the slot that it is applying. The
/// copy in a node's latest membership may be newer or older, and is only for pacing and display.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    /// A session ends after this much log time without a renewal. Lowering it leaves sessions that
    /// are already open with the value that they were opened with.
    pub session_ttl_ms: u64,
    /// An [`AutoSplit`], by its number. It decides no result, and is here so that it holds for
    /// whichever node runs the planner.
    pub auto_split: u64,
}

/// Whether the planner spreads data over partitions, and merges it back, by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum AutoSplit {
    On,
    Paused,
    /// For tests: the planner has tiny limits, so that it splits, moves and merges all the time.
    Stress,
}

/// Names one field of [`ClusterSettings`].
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Setting {
    SessionTtl,
    AutoSplit,
}

/// What a setting's number counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Milliseconds,
    /// The number is an index among these words.
    Choice(&'static [&'static str]),
}

/// What an operator needs to know about a setting.
pub struct Description {
    pub meaning: &'static str,
    pub unit: Unit,
    pub allowed: RangeInclusive<u64>,
}

impl ClusterSettings {
    /// What a log begins with. Replicas replay old logs from these values, so they are part of the
    /// log's format and must not be changed.
    pub const INITIAL: ClusterSettings =
        ClusterSettings { session_ttl_ms: 90_000, auto_split: AutoSplit::On as u64 };

    pub fn session_ttl(&self) -> Duration {
        Duration::from_millis(self.session_ttl_ms)
    }

    pub fn auto_split(&self) -> AutoSplit {
        AutoSplit::VARIANTS[self.clamped().auto_split as usize]
    }

    pub fn get(mut self, setting: Setting) -> u64 {
        *self.field(setting)
    }

    pub fn set(&mut self, setting: Setting, value: u64) {
        *self.field(setting) = value;
    }

    /// The first setting whose value is not allowed, if there is one.
    pub fn out_of_range(&self) -> Option<Setting> {
        let is_allowed = |it: &Setting| it.describe().allowed.contains(&self.get(*it));
        Setting::VARIANTS.iter().copied().find(|it| !is_allowed(it))
    }

    /// The nearest values that are allowed.
    pub fn clamped(mut self) -> ClusterSettings {
        for &setting in Setting::VARIANTS {
            let allowed = setting.describe().allowed;
            self.set(setting, self.get(setting).clamp(*allowed.start(), *allowed.end()));
        }
        self
    }

    fn field(&mut self, setting: Setting) -> &mut u64 {
        match setting {
            Setting::SessionTtl => &mut self.session_ttl_ms,
            Setting::AutoSplit => &mut self.auto_split,
        }
    }
}

impl Default for ClusterSettings {
    fn default() -> ClusterSettings {
        ClusterSettings::INITIAL
    }
}

impl Setting {
    pub fn describe(self) -> Description {
        match self {
            // A shorter one would end sessions during an ordinary failover of their batcher, and
            // a longer one would let abandoned sessions fill the table.
            Setting::SessionTtl => Description {
                meaning: "how long an idle session, and the results kept for it, last",
                unit: Unit::Milliseconds,
                allowed: SECOND_MS..=24 * HOUR_MS,
            },
            Setting::AutoSplit => Description {
                meaning: "whether volumes are spread and merged automatically; stress is for tests",
                unit: Unit::Choice(<AutoSplit as strum::VariantNames>::VARIANTS),
                allowed: 0..=AutoSplit::VARIANTS.len() as u64 - 1,
            },
        }
    }

    /// The allowed values, for people.
    pub fn range(self) -> String {
        let Description { unit, allowed, .. } = self.describe();
        match unit {
            Unit::Choice(words) => words.join(", "),
            _ => format!("{} to {}", unit.format(*allowed.start()), unit.format(*allowed.end())),
        }
    }
}

const SECOND_MS: u64 = 1000;
const HOUR_MS: u64 = 3600 * SECOND_MS;
/// The longest first.
const TIME_SUFFIXES: [(&str, u64); 4] =
    [("h", HOUR_MS), ("m", 60 * SECOND_MS), ("s", SECOND_MS), ("ms", 1)];

impl Unit {
    /// Writes a value exactly, in a form that [`parse`](Self::parse) reads.
    pub fn format(self, value: u64) -> String {
        match self {
            Unit::Milliseconds => {
                let whole = TIME_SUFFIXES.into_iter().find(|&(_, ms)| value.is_multiple_of(ms));
                let (suffix, ms) = whole.expect("any value is a whole number of milliseconds");
                format!("{}{suffix}", value / ms)
            }
            Unit::Choice(words) => {
                words.get(value as usize).map_or_else(|| value.to_string(), |&word| word.into())
            }
        }
    }

    pub fn parse(self, text: &str) -> Result<u64, &'static str> {
        match self {
            Unit::Milliseconds => {
                let read =
                    |(suffix, ms)| text.strip_suffix(suffix)?.parse::<u64>().ok()?.checked_mul(ms);
                let value = TIME_SUFFIXES.into_iter().find_map(read);
                value.ok_or("give a whole number and a unit, such as 1500ms, 20s, 5m or 1h")
            }
            Unit::Choice(words) => {
                let index = words.iter().position(|&word| word == text);
                index
                    .map(|it| it as u64)
                    .ok_or("give one of the words that `gridlog settings` allows")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_reads_back_as_it_was_written() {
        for (text, ms) in [("1500ms", 1500), ("90s", 90_000), ("5m", 300_000), ("24h", 86_400_000)]
        {
            assert_eq!(Unit::Milliseconds.parse(text), Ok(ms));
            assert_eq!(Unit::Milliseconds.format(ms), text);
        }
        for text in ["", "20", "s", "-1s", "1.5s", "20 s", "99999999999999999h"] {
            assert!(Unit::Milliseconds.parse(text).is_err(), "{text:?} was accepted");
        }
    }
}
