//! What many watchers of a context get alike. It is encoded once for each encoding, however many they are.

use std::sync::{Arc, OnceLock};

use crate::{Change, Encoding, MirrorUpdate, NodeMessage, Output, binary, json};

/// Some messages for one connection, all or most of which other connections get too.
#[derive(Clone, Debug)]
pub enum Delivery {
    /// An `output` for each of these.
    Outputs(Arc<SharedOutputs>),
    /// One `update`, which has the shared changes before its own.
    Update(Arc<SharedChanges>, MirrorUpdate),
}

impl Delivery {
    /// The messages that its client reads.
    pub fn to_messages(&self) -> Vec<NodeMessage> {
        match self {
            Self::Outputs(shared) => shared.outputs.iter().cloned().map(NodeMessage::Output).collect(),
            Self::Update(shared, own) => {
                let changes = [&shared.changes[..], &own.changes[..]].concat();
                vec![NodeMessage::Update(MirrorUpdate { changes, ..*own })]
            }
        }
    }

    /// Adds its messages to the open frame.
    pub fn append_to(&self, encoding: Encoding, out: &mut Vec<u8>) {
        match (self, encoding) {
            (Self::Outputs(shared), Encoding::Binary) => {
                let frame = shared.frame(encoding);
                out.extend_from_slice(&frame[1..frame.len() - size_of::<u32>()]);
            }
            (Self::Outputs(shared), Encoding::Json) => {
                let frame = shared.frame(encoding);
                out.extend_from_slice(&frame[1..frame.len() - 1]);
                out.push(b',');
            }
            (Self::Update(shared, own), Encoding::Binary) => {
                binary::write_update(shared.changes.len(), shared.encoded(encoding), own, out);
            }
            (Self::Update(shared, own), Encoding::Json) => {
                json::write_update(shared.encoded(encoding), own, out);
                out.push(b',');
            }
        }
    }
}

/// Consecutive outputs of one context.
#[derive(Debug)]
pub struct SharedOutputs {
    outputs: Vec<Arc<Output>>,
    frames: [OnceLock<Vec<u8>>; 2],
}

impl SharedOutputs {
    /// Takes at least one output.
    pub fn new(outputs: Vec<Arc<Output>>) -> Self {
        assert!(!outputs.is_empty(), "a delivery has a message");
        Self { outputs, frames: Default::default() }
    }

    /// The outputs, in order.
    pub fn outputs(&self) -> &[Arc<Output>] {
        &self.outputs
    }

    /// A whole frame of them.
    pub fn frame(&self, encoding: Encoding) -> &[u8] {
        self.frames[encoding as usize].get_or_init(|| {
            let mut frame = Vec::with_capacity(256 * self.outputs.len());
            let start = encoding.open_frame(&mut frame);
            for output in &self.outputs {
                encoding.append_node_message(&NodeMessage::Output(output.clone()), &mut frame);
            }
            encoding.close_frame(start, &mut frame);
            frame
        })
    }
}

/// Changes to a view that all of its viewers may see.
#[derive(Debug)]
pub struct SharedChanges {
    changes: Vec<Arc<Change>>,
    bytes: usize,
    encoded: [OnceLock<Vec<u8>>; 2],
}

impl SharedChanges {
    /// Takes at least one change.
    pub fn new(changes: Vec<Arc<Change>>) -> Self {
        assert!(!changes.is_empty(), "an update that shares nothing is a plain message");
        Self { bytes: changes.iter().map(|change| change.bytes()).sum(), changes, encoded: Default::default() }
    }

    /// The changes, in order.
    pub fn changes(&self) -> &[Arc<Change>] {
        &self.changes
    }

    /// The most bytes that they take in a message, in either encoding.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn encoded(&self, encoding: Encoding) -> &[u8] {
        self.encoded[encoding as usize].get_or_init(|| {
            let mut encoded = Vec::with_capacity(self.bytes);
            match encoding {
                Encoding::Json => json::write_changes(&self.changes, &mut encoded),
                Encoding::Binary => binary::write_changes(&self.changes, &mut encoded),
            }
            encoded
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Path, Payload, Stamp};

    #[test]
    fn a_delivery_has_the_bytes_of_its_messages() {
        let value = |n: u64| Payload::from_value(Encoding::Binary, &n).unwrap();
        let output = |n| Arc::new(Output { context: Path::root(), n, stamp: Stamp::default(), data: value(n) });
        let change = |n: u64| Arc::new(Change::new([n.to_string().into()].into(), (n > 1).then(|| value(n))));
        let update = |own: u64| {
            let (changes, stamp) = ((0..own).map(change).collect(), Some(Stamp::default()));
            let update = MirrorUpdate { id: 300, changes, stamp, synced: Some(4), identity: Some(5) };
            Delivery::Update(Arc::new(SharedChanges::new((0..50).map(change).collect())), update)
        };
        let outputs = Delivery::Outputs(Arc::new(SharedOutputs::new((1..4).map(output).collect())));
        for delivery in [outputs, update(0), update(2)] {
            for encoding in [Encoding::Json, Encoding::Binary] {
                let (mut shared, mut plain) = (Vec::new(), Vec::new());
                delivery.append_to(encoding, &mut shared);
                delivery.to_messages().iter().for_each(|message| encoding.append_node_message(message, &mut plain));
                assert_eq!(shared, plain, "{delivery:?} in {encoding:?}");
            }
        }
    }
}
