//! Puts chosen slots in order.

use std::collections::BTreeMap;

use crate::message::Found;
use crate::value::Value;
use crate::{Context, Epoch, NodeId, ShardId, Slot};

pub struct Order {
    chosen: BTreeMap<Slot, Value>,
    delivered: Slot,
    known: Slot,
}

impl Order {
    pub fn new(_: ShardId, applied: Slot, _: Epoch) -> Order {
        Order { chosen: BTreeMap::new(), delivered: applied, known: applied }
    }
    pub fn on_chosen(&mut self, _: Epoch, slot: Slot, value: Value, _: Slot, _: &mut Context) {
        if slot > self.delivered {
            self.chosen.insert(slot, value);
        }
        self.on_committed(slot);
    }
    pub fn on_committed(&mut self, slot: Slot) {
        self.known = self.known.max(slot);
    }
    pub fn on_found(&mut self, _: NodeId, _: Found, _: &mut Context) {}
    pub fn on_membership(&mut self, _: &mut Context) {}
    pub fn want(&mut self, _: Slot) {}
    pub fn poll(&mut self, _: &mut Context) {}
    pub fn pop(&mut self) -> Option<(Slot, Value)> {
        let value = self.chosen.remove(&self.delivered.next())?;
        self.delivered = self.delivered.next();
        Some((self.delivered, value))
    }
    pub fn delivered(&self) -> Slot {
        self.delivered
    }
    pub fn known(&self) -> Slot {
        self.known
    }
    pub fn is_trimmed_past(&self) -> bool {
        false
    }
}
