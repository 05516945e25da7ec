//! A simulated machine that runs a node under a process supervisor.

use std::sync::Arc;

use liveshard_model::{Error, GlobalShardId, NodeId, Result, Service};
use liveshard_node::{Exit, Node, NodeOptions};
use liveshard_replica::ShardReplica;
use liveshard_runtime::RequestScope;
use liveshard_shard_map::ShardMap;
use liveshard_simulator::SimulatedNode;
use parking_lot::Mutex;

/// Clones share all state.
#[derive(Clone)]
pub struct Host {
    pub index: usize,
    /// Kills, pauses, disk faults and failpoints. Restart through [`Host::restart_process`].
    pub machine: SimulatedNode,
    state: Arc<Mutex<State>>,
}

struct State {
    options: NodeOptions,
    node: Arc<Node>,
    exit: Option<Result<Exit>>,
}

impl Host {
    pub(crate) fn new(index: usize, machine: SimulatedNode, options: NodeOptions) -> Self {
        machine.kill_process();
        let state = State {
            options,
            node: Node::new(),
            exit: None,
        };
        Self {
            index,
            machine,
            state: Arc::new(Mutex::new(state)),
        }
    }

    /// Takes effect at the next restart.
    pub fn update_options(&self, update: impl FnOnce(&mut NodeOptions)) {
        update(&mut self.state.lock().options);
    }

    /// Kills the process if it runs, and starts a node. Like `liveshard serve`, the process
    /// restarts itself after `Exit::Rejoin` and ends after any other exit.
    pub fn restart_process(&self) {
        let (host, runtime, node) = (self.clone(), self.machine.restart_process(), Node::new());
        let options = {
            let mut state = self.state.lock();
            (state.node, state.exit) = (node.clone(), None);
            state.options.clone()
        };
        let run_process = async move {
            match node
                .run_until_exit(host.machine.get_runtime(), options)
                .await
            {
                Ok(Exit::Rejoin) => host.restart_process(),
                exit => {
                    tracing::error!(?exit, "the process exited");
                    host.state.lock().exit = Some(exit);
                    host.machine.kill_process();
                }
            }
        };
        runtime.spawn_task(run_process).detach();
    }

    /// Runs the steps of an orderly stop, except for the end of the process.
    pub async fn shut_down_node(&self) -> Result<()> {
        self.run_request(|node| async move {
            node.prepare_shutdown().await;
            node.finish_shutdown().await;
            Ok(())
        })
        .await
    }

    pub fn restart_with_empty_disk(&self) {
        self.machine.kill_process();
        self.machine.get_disk().wipe_content();
        self.restart_process();
    }

    /// Returns the node of the latest process, which may have stopped.
    pub fn get_node(&self) -> Arc<Node> {
        self.state.lock().node.clone()
    }

    /// Returns why the latest process ended by itself, if it did.
    pub fn get_exit(&self) -> Option<Result<Exit>> {
        self.state.lock().exit.clone()
    }

    pub fn is_ready(&self) -> bool {
        self.machine.is_running() && self.get_node().is_ready()
    }

    /// `None` until the latest process has joined the cluster.
    pub fn find_node_id(&self) -> Option<NodeId> {
        Some(self.get_node().get_cluster()?.get_node_id())
    }

    pub fn get_node_id(&self) -> NodeId {
        self.find_node_id()
            .expect("the node has joined the cluster")
    }

    /// `None` until the latest process has joined the cluster.
    pub fn load_map(&self) -> Option<Arc<ShardMap>> {
        Some(self.get_node().get_cluster()?.load_map())
    }

    /// Returns the replica or learner of `global_shard_id` that runs on this host.
    pub fn find_replica(&self, global_shard_id: GlobalShardId) -> Option<Arc<ShardReplica>> {
        let table = self.get_node().get_reconciler()?.load_table();
        table
            .get(&global_shard_id)
            .filter(|_| self.machine.is_running())
            .cloned()
    }

    /// Runs `request` as a task of the node. Dropping the future cancels the request, like a client
    /// that disconnects. Fails with `Unavailable` if no process runs, and with `UnknownOutcome` if
    /// the process stops during the request.
    pub async fn run_request<T, F>(&self, request: impl FnOnce(Arc<Node>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let name = self.machine.get_name();
        if !self.machine.is_running() {
            return Err(Error::Unavailable(format!("{name} refused the connection")));
        }
        let (runtime, request) = (self.machine.get_runtime(), request(self.get_node()));
        let scope = RequestScope::new(&runtime);
        let task = runtime.spawn_task(async move { scope.run_request(request).await });
        task.try_join()
            .await
            .ok_or_else(|| Error::UnknownOutcome(format!("{name} stopped during the request")))?
    }
}
