//! A branch's pointer to a node below it.

use gridlog_machine::alteration;

use super::Tree;

/// It has a checksum, since a pointer with a wrong bit can lead to a sound page of another tree.
#[derive(Clone)]
pub struct Child {
    node: Tree,
    seal: u64,
}

impl Child {
    pub fn new(node: Tree) -> Child {
        Child { seal: node.pointer_bits(), node }
    }

    /// Reports an [`alteration`] if the pointer is not as its last change left it.
    #[inline]
    pub fn get(&self) -> &Tree {
        if self.node.pointer_bits() != self.seal {
            alteration::report("a pointer to entries does not match its checksum");
        }
        &self.node
    }

    #[inline]
    pub fn edit<T>(&mut self, change: impl FnOnce(&mut Tree) -> T) -> T {
        self.get();
        let result = change(&mut self.node);
        self.seal = self.node.pointer_bits();
        result
    }

    pub fn into_node(self) -> Tree {
        self.get();
        self.node
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pointer_that_has_come_to_lead_to_another_sound_page_is_reported() {
        let mut child = Child::new(Tree::default());
        child.edit(|node| node.put(b"name", &[0; 100]));
        assert!(child.get().get(b"name").is_some() && alteration::take().is_none());
        child.node = Tree::default();
        assert!(child.get().get(b"name").is_none() && alteration::take().is_some());
    }
}
