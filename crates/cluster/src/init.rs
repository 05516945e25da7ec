//! Carries an operator's `liveshard init` to the task that founds or joins a cluster.

use liveshard_model::{Error, Result};
use tokio::sync::{mpsc, oneshot};

/// Receives `Ok` if the node founds a cluster. It is dropped if the node is a member of another.
pub(crate) type InitRequest = oneshot::Sender<Result<()>>;

pub struct InitSender(mpsc::Sender<InitRequest>);

/// The argument of `join_cluster`.
pub struct InitReceiver(pub(crate) mpsc::Receiver<InitRequest>);

pub fn create_init_channel() -> (InitSender, InitReceiver) {
    let (sender, receiver) = mpsc::channel(1);
    (InitSender(sender), InitReceiver(receiver))
}

/// Answers `request` on a node that has a predecessor, and returns the reason.
pub(crate) fn refuse_init(request: Option<InitRequest>) -> String {
    let reason = "The data directory has the replicas of a former peer id, which may be the only \
                  copies, so it cannot found a cluster. Keep it, start with an empty --data-dir, and \
                  restore a backup";
    if let Some(request) = request {
        drop(request.send(Err(Error::InvalidInput(reason.into()))));
    }
    reason.into()
}

impl InitSender {
    /// Returns once the node has decided to found a cluster. The request is not stored, so it
    /// cannot affect a later start.
    pub async fn request_init(&self) -> Result<()> {
        let (request, response) = oneshot::channel();
        drop(self.0.send(request).await);
        response.await.unwrap_or_else(|_| {
            Err(Error::AlreadyExists(
                "The peer already belongs to a cluster. Nothing has changed".into(),
            ))
        })
    }
}
