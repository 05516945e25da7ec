//! A simulated node has 4 GiB, so its pools have 512 and 1,536 MiB.

use std::time::Duration;

use futures::future::try_join_all;
use liveshard_runtime::{RequestScope, Runtime, request_scope::reserve_memory};
use liveshard_simulator::run_simulation;
use tokio::time::{Instant, sleep};

/// Reserves each of `sizes_mib` and then works for 100 ms.
async fn run_request(runtime: &Runtime, sizes_mib: &'static [usize]) -> Result<(), String> {
    let (scope, runtime) = (RequestScope::new(runtime), runtime.clone());
    let request = async move {
        for size_mib in sizes_mib {
            (reserve_memory(size_mib << 20).await).map_err(|error| format!("{error:?}"))?;
            assert!(runtime.get_reserved_memory_bytes() <= 2 << 30);
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    scope.run_request(request).await
}

#[test]
fn growing_requests_that_exceed_the_budget_together_all_complete() {
    run_simulation(0, async |simulation| {
        let runtime = simulation.add_node("a").get_runtime();
        let requests = (0..40).map(|_| run_request(&runtime, &[1, 100, 300, 700]));
        try_join_all(requests).await.unwrap();
        assert_eq!(runtime.get_reserved_memory_bytes(), 0);
        assert!(!runtime.has_memory_waiters());
    });
}

#[test]
fn full_budget_refuses_the_larger_requests_and_names_its_limit() {
    run_simulation(0, async |simulation| {
        let (runtime, start_time) = (simulation.add_node("a").get_runtime(), Instant::now());
        let error = run_request(&runtime, &[1153]).await.unwrap_err();
        assert!(
            error.starts_with("OutOfRange") && error.contains("1207959552"),
            "{error}"
        );
        assert!(start_time.elapsed().is_zero());

        let large_scopes = [384, 1152].map(|size_mib| (RequestScope::new(&runtime), size_mib));
        for (scope, size_mib) in &large_scopes {
            scope.reserve_large_memory(size_mib << 20).await.unwrap();
        }
        let scopes = std::iter::repeat_with(|| RequestScope::new(&runtime));
        let _scopes =
            Vec::from_iter(scopes.take_while(|scope| scope.charge_memory(1 << 20).is_ok()));
        let error = run_request(&runtime, &[1]).await.unwrap_err();
        assert!(
            error.starts_with("Overloaded") && error.contains("1610612736"),
            "{error}"
        );
        let small_scope = RequestScope::new(&runtime);
        small_scope
            .run_request(reserve_memory(100 << 10))
            .await
            .unwrap();

        drop(large_scopes);
        run_request(&runtime, &[1152]).await.unwrap();
    });
}

#[test]
fn finished_reservation_can_queue_again() {
    run_simulation(0, async |simulation| {
        let runtime = simulation.add_node("a").get_runtime();
        let [restarted, other] = [(); 2].map(|()| RequestScope::new(&runtime));
        for (scope, size_mib) in [(&restarted, 10), (&other, 1000)] {
            scope.reserve_large_memory(size_mib << 20).await.unwrap();
            scope.finish_reservation(size_mib << 20);
        }
        let (result, ()) = futures::join!(restarted.reserve_large_memory(1000 << 20), async {
            sleep(Duration::from_secs(2)).await;
            drop(other);
        });
        result.unwrap();
        assert_eq!(runtime.get_reserved_memory_bytes(), 1010 << 20);
    });
}
