//! No write is lost, repeated or resurrected.

use crate::scenario::*;

/// The trigger of a cutover race.
#[test]
fn f05_writes_continue_at_every_step_of_a_leader_move() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        for name in CUTOVER_FAILPOINTS {
            let transfer = scenario.plan_move(0);
            let probe = transfer.start_and_hold(name).await;
            scenario.assert_service().await;
            scenario.workload.start_clients(8);
            drop(probe);
            transfer.assert_completion().await;
            scenario.read_scripted_keys(&transfer.target).await.unwrap();
        }
    });
}
