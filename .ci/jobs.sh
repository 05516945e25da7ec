# Usage: run_jobs FUNCTION...
# Runs the functions concurrently, prints their outputs, those of the failed ones last, and fails if
# any did. Each gets an equal share of the CPUs, which also bounds the threads that its nodes start.
run_jobs() {
  local job_names=("$@") cpu_ids log_directory index pids=() failed_names=()
  read -ra cpu_ids < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
  log_directory=$(mktemp --directory)
  echo "Running $* with logs in $log_directory"
  for index in "${!job_names[@]}"; do
    (
      share=("${cpu_ids[@]:index * ${#cpu_ids[@]} / $#:(${#cpu_ids[@]} + $# - 1) / $#}")
      taskset --cpu-list --pid "$(IFS=, && echo "${share[*]}")" $BASHPID
      time "${job_names[index]}"
    ) >"$log_directory/${job_names[index]}" 2>&1 &
    pids+=($!)
  done
  for index in "${!job_names[@]}"; do
    if wait "${pids[index]}"; then
      cat "$log_directory/${job_names[index]}"
    else
      failed_names+=("${job_names[index]}")
    fi
  done
  if ((${#failed_names[@]} > 0)); then
    (cd "$log_directory" && cat "${failed_names[@]}")
    echo "Failed: ${failed_names[*]}"
    return 1
  fi
  rm -r "$log_directory"
}
