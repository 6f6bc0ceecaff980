use gridlog_protocol::Time;

/// The time of one poll, and the earliest later time that something is waiting for.
pub struct Alarm {
    pub now: Time,
    pub wake: Time,
}

impl Alarm {
    pub fn at(now: Time) -> Alarm {
        Alarm { now, wake: Time::NEVER }
    }

    /// Whether `deadline` has come. If it has not, the session is polled again when it does.
    #[inline]
    pub fn due(&mut self, deadline: Time) -> bool {
        if deadline > self.now {
            self.wake = self.wake.min(deadline);
        }
        deadline <= self.now
    }
}
