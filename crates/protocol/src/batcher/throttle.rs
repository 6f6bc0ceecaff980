//! Holds a lasting overload to the rate that has been getting through.
//!
//! Pressure is old news when it arrives. If everything were let in whenever it eased, the queue
//! would swing between empty and so long that quiet clients were refused too.

use super::pressure::Pressure;

/// An overload begins once this many windows have refused under pressure, which a hiccup does not,
const PRESSED_WINDOWS: u8 = 3;
/// and it ends when this many in a row have not.
const CALM_WINDOWS: u8 = 10;
/// How many windows the usual rate is averaged over.
const MEMORY: f32 = 8.0;
/// The share of the usual rate that is let in while a queue drains.
const DRAINING: f32 = 0.8;
/// The share that is added for each calm window, to find out if there is more room.
const PROBING: f32 = 1.0 / 16.0;
/// The part of a window's allowance that is there from its start.
const HEAD_START: f32 = 0.125;

#[derive(Default)]
pub(super) struct Throttle {
    /// Requests in a window.
    usual: f32,
    /// The part of that which is due by now.
    due: f32,
    admitted: u32,
    is_pressed: bool,
    pressed_windows: u8,
    calm_windows: u8,
}

impl Throttle {
    /// Whether a busy client may have more.
    #[inline]
    pub fn has_room(&self, pressure: Pressure) -> bool {
        let share = || match pressure {
            Pressure::None => 1.0 + PROBING * f32::from(1 + self.calm_windows),
            _ => DRAINING,
        };
        self.pressed_windows < PRESSED_WINDOWS || self.admitted as f32 <= self.due * share()
    }

    #[inline]
    pub fn on_admitted(&mut self, weight: u32) {
        self.admitted += weight;
    }

    /// A part that is down is no sign of load, and must not hold up requests for other parts.
    #[inline]
    pub fn on_refused(&mut self, pressure: Pressure) {
        self.is_pressed |= !matches!(pressure, Pressure::None | Pressure::Stuck);
    }

    /// This fraction of the window has gone by.
    pub fn advance(&mut self, elapsed: f32) {
        self.due = self.usual * (HEAD_START + elapsed).min(1.0);
    }

    pub fn end_window(&mut self) {
        self.usual += (std::mem::take(&mut self.admitted) as f32 - self.usual) / MEMORY;
        if std::mem::take(&mut self.is_pressed) {
            (self.pressed_windows, self.calm_windows) = (self.pressed_windows.saturating_add(1), 0);
        } else if self.calm_windows < CALM_WINDOWS {
            self.calm_windows += 1;
        } else {
            self.pressed_windows = 0;
        }
    }
}
