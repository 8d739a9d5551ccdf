//! A second machine for a node, which has taken its name and address while the first still runs.
//!
//! The node's number goes on meaning the first machine, which has its conditions and takes its clients' calls.

use super::{Cluster, Condition, Imposed};
use epochal_platform::sim::Machine;

#[derive(Clone)]
pub(super) struct Successor {
    node: usize,
    machine: Machine,
    /// The nodes that the address leads to the first machine.
    misled: Vec<usize>,
    /// The nodes that it can exchange nothing with.
    cut_off: Vec<usize>,
}

impl Successor {
    /// Whether it carries messages that the first machine cannot.
    pub fn links(&self, one: usize, other: usize) -> bool {
        [(one, other), (other, one)].iter().any(|(end, peer)| *end == self.node && !self.cut_off.contains(peer))
    }
}

impl Cluster {
    /// Replaces a node under its own address by a machine with an empty disk, and leaves the first one running. Either may lack
    /// what the other has promised, so the node counts as one that has lost its disk until [`Cluster::keep_one_machine`].
    pub fn replace_alive(&self, node: usize) -> Imposed {
        tracing::info!("node {node} is replaced, and goes on running");
        let machine = self.world.machine(&format!("new-{}", self.tamper(node).name()));
        machine.wipe();
        self.state.lock().successor = Some(Successor { node, machine, misled: Vec::new(), cut_off: Vec::new() });
        self.impose(&[node], &[Condition::Doomed])
    }

    /// The machine that has replaced a node. It is started again when the conditions next change.
    pub(crate) fn successor(&self) -> Machine {
        self.state.lock().successor.as_ref().expect("a node has been replaced").machine.clone()
    }

    /// Has the address lead the `misled` to the first machine, and cuts the second off from some nodes.
    pub fn rewire_successor(&self, misled: &[usize], cut_off: &[usize]) {
        tracing::info!(
            "nodes {misled:?} are led to the replaced machine, and {cut_off:?} are cut off from its successor"
        );
        if let Some(successor) = &mut self.state.lock().successor {
            (successor.misled, successor.cut_off) = (misled.to_vec(), cut_off.to_vec());
        }
        self.enforce();
    }

    /// Turns both machines off, and starts the node again with the disk of one.
    pub fn keep_one_machine(&self, replaced: Imposed, is_successor: bool) {
        let Successor { node, machine, .. } = self.state.lock().successor.take().expect("a node has been replaced");
        tracing::info!("node {node} goes on with its {} disk", if is_successor { "new" } else { "old" });
        machine.kill();
        self.strike(node).kill();
        if is_successor {
            self.machines[node].restore_disk(&machine.copy_disk());
        }
        self.lift(replaced);
    }

    /// Has the successor run, and adds its cuts and misdirections to the network.
    pub(super) fn enforce_successor(&self) -> Option<Successor> {
        let successor = self.state.lock().successor.clone()?;
        let Successor { node, machine, misled, cut_off } = &successor;
        if !machine.is_running() {
            self.boot_on(machine.clone(), *node);
        }
        let name = |node: usize| self.machines[node].name();
        for other in self.shape.except(&[*node]) {
            if !misled.contains(&other) {
                self.world.misdirect(name(other), name(*node), machine.name());
            }
            if cut_off.contains(&other) {
                self.world.cut(name(other), machine.name());
                self.world.cut(machine.name(), name(other));
            }
        }
        Some(successor)
    }
}
