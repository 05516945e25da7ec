# Usage: run_jobs FUNCTION...
# Runs the functions concurrently, prints their outputs, those of the failed ones last, and fails if
# any did.
run_jobs() {
  local job_names=("$@") log_directory index pids=() failed_names=()
  log_directory=$(mktemp --directory)
  echo "Running $* with logs in $log_directory"
  for index in "${!job_names[@]}"; do
    (
      TIMEFORMAT="${job_names[index]} took %0R s, and %0U + %0S s of CPU time"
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
