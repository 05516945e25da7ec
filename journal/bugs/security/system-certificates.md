# Commands needed system certificates for `http://`

Found by an independent, model-run test of the Debian package.

**Symptom and cause.** Without `ca-certificates`, `status` and `dev` failed, because the HTTP library loads the system's roots when
a client is built, whatever the scheme.

**Fix.** Clients of an `http://` address get an empty root store: those of the commands, of `dev`, of the benchmarks and of an S3
store. The package depends on `ca-certificates`.

**Test.** `dev_and_operator_commands_need_no_system_certificates`.

**Cost.** A command no longer follows a redirect from `http://` to `https://`, unless it has `--ca-cert`.
