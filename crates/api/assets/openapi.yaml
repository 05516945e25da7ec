openapi: 3.1.0
info:
  title: liveshard
  version: 0.5.0
  description: >-
    The routes that liveshard adds to Qdrant's REST interface. On a server with API keys, GET
    requests accept the read-only key, and all others need the read-write key.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
security:
  - ApiKey: []
  - Bearer: []

paths:
  /cluster/overview:
    get:
      operationId: getOverview
      summary: Describe the nodes, shards and transfers. Works without a metadata quorum.
      responses:
        "200": { $ref: "#/components/responses/Overview" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/events:
    get:
      operationId: listEvents
      summary: List the last 500 changes that the answering process has observed and the recent bulk deletions, newest first.
      responses:
        "200": { $ref: "#/components/responses/EventList" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/history:
    get:
      operationId: getHistory
      summary: Get the request counts and latencies of all nodes in the last hour.
      responses:
        "200": { $ref: "#/components/responses/History" }
        default: { $ref: "#/components/responses/Error" }
  /profiler/slow_requests:
    get:
      operationId: listSlowRequests
      summary: List the slowest requests that the answering process has served in the last day, one for each shape.
      parameters:
        - { name: limit, in: query, schema: { type: integer, default: 10 } }
        - { name: request, in: query, description: A substring of request_name, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/SlowRequestList" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/init:
    post:
      operationId: initCluster
      summary: Found a new cluster on this node. Fails with 409 if the node belongs to one.
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/operations:
    post:
      operationId: runOperation
      summary: Commit a cluster-wide operation. Its transfers continue in the background.
      parameters:
        - $ref: "#/components/parameters/DryRun"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Operation" }
      responses:
        "200": { $ref: "#/components/responses/TransferPlan" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/peer/{peer_id}/drain:
    put:
      operationId: drainPeer
      summary: Start moving all replicas away from a peer.
      parameters:
        - $ref: "#/components/parameters/PeerId"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: cancelDrain
      summary: Let a draining peer hold replicas again.
      parameters:
        - $ref: "#/components/parameters/PeerId"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/peer/{peer_id}/recover-without:
    post:
      operationId: recoverWithoutPeer
      summary: Remove a lost peer although a shard or the node majority needs it.
      parameters:
        - $ref: "#/components/parameters/PeerId"
        - $ref: "#/components/parameters/AcceptDataLoss"
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }
  /cluster/metadata/recover:
    post:
      operationId: recoverMetadata
      summary: Continue the metadata group without its majority, and remove all unreachable peers.
      parameters:
        - $ref: "#/components/parameters/AcceptDataLoss"
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/shards/{id}/recover:
    post:
      operationId: recoverShard
      summary: Continue a shard without its majority, from its surviving replicas or empty.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/AcceptDataLoss"
        - name: source_peer_id
          in: query
          description: The survivor to continue from. Required if the survivors have conflicting writes.
          schema: { type: integer }
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/backups:
    post:
      operationId: createBackup
      summary: Upload a backup of a collection to the backup store.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - $ref: "#/components/parameters/Full"
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/Wait"
      responses:
        "200": { $ref: "#/components/responses/Backup" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/backups/schedule:
    put:
      operationId: setBackupSchedule
      summary: Repeat and expire backups, and archive the logs. Returns once the present can be restored.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ScheduleRequest" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeBackupSchedule
      summary: End the schedule, and keep its backups and archived logs.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/backups/windows:
    get:
      operationId: listRestoreWindows
      summary: List the times to which the store can restore a collection, which need not exist.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - $ref: "#/components/parameters/SourceClusterId"
        - $ref: "#/components/parameters/SourceBackup"
      responses:
        "200": { $ref: "#/components/responses/WindowList" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/backups/restore:
    post:
      operationId: restoreToTime
      summary: Restore a collection as of a time into a missing or never-written collection.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - $ref: "#/components/parameters/SourceClusterId"
        - $ref: "#/components/parameters/SourceBackup"
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/TimeRestoreRequest" }
      responses:
        "200": { $ref: "#/components/responses/TimeRestore" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/split:
    get:
      operationId: getSplit
      summary: Show the running split of a collection, or the latest one if it was cancelled.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
      responses:
        "200": { $ref: "#/components/responses/Split" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: splitCollection
      summary: Begin to raise the shard count to a multiple of the current one.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - $ref: "#/components/parameters/DryRun"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard_number]
              properties: { shard_number: { type: integer, minimum: 2, maximum: 4096 } }
      responses:
        "200": { $ref: "#/components/responses/SplitPlan" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: cancelSplit
      summary: Cancel a split that is in the state `preparing`.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /collections/{name}/migration:
    get:
      operationId: getMigrationLock
      summary: Show the lock of the migration pass that writes a collection.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
      responses:
        "200": { $ref: "#/components/responses/MigrationLock" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: acquireMigrationLock
      summary: Refuse restores, and the point and index writes that lack the query parameter `migration_token`.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - name: migration_token
          in: query
          description: If given, the request fails unless the current lock has this token.
          schema: { type: string, format: uuid }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/MigrationLock" }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: releaseMigrationLock
      summary: Accept the writes of all clients again.
      parameters:
        - $ref: "#/components/parameters/CollectionName"
        - name: migration_token
          in: query
          description: If given, the request fails if the lock has another token.
          schema: { type: string, format: uuid }
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /backups:
    get:
      operationId: listBackups
      summary: List the backups in the store.
      responses:
        "200": { $ref: "#/components/responses/BackupList" }
        default: { $ref: "#/components/responses/Error" }
  /backups/{backup}:
    delete:
      operationId: deleteBackup
      summary: Delete a backup, or cancel a running one.
      parameters:
        - $ref: "#/components/parameters/BackupName"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /backups/{backup}/verify:
    post:
      operationId: verifyBackup
      summary: Read and verify every file of a backup.
      parameters:
        - $ref: "#/components/parameters/BackupName"
      responses:
        "200": { $ref: "#/components/responses/Verification" }
        default: { $ref: "#/components/responses/Error" }
  /backups/{backup}/restore:
    post:
      operationId: restoreBackup
      summary: Restore a backup into a missing or never-written collection.
      parameters:
        - $ref: "#/components/parameters/BackupName"
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RestoreRequest" }
      responses:
        "200": { $ref: "#/components/responses/RestoreId" }
        default: { $ref: "#/components/responses/Error" }
  /restores:
    get:
      operationId: listRestores
      summary: List the running restores and the last 256 finished ones.
      responses:
        "200": { $ref: "#/components/responses/RestoreList" }
        default: { $ref: "#/components/responses/Error" }
  /restores/{id}:
    delete:
      operationId: abortRestore
      summary: Abort a running restore.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": { $ref: "#/components/responses/Success" }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getNodeMetrics
      summary: Read the metrics of the answering node. Contacts no other node.
      responses:
        "200": { $ref: "#/components/responses/Metrics" }
        default: { $ref: "#/components/responses/Error" }
  /metrics/cluster:
    get:
      operationId: getClusterMetrics
      summary: Read the metrics of the whole cluster. Contacts every reachable node.
      responses:
        "200": { $ref: "#/components/responses/Metrics" }
        default: { $ref: "#/components/responses/Error" }
  /openapi.yaml:
    get:
      operationId: getOpenApiDocument
      summary: Read this document.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Document" }

components:
  securitySchemes:
    ApiKey: { type: apiKey, in: header, name: api-key }
    Bearer: { type: http, scheme: bearer }

  parameters:
    BackupName: { name: backup, in: path, required: true, schema: { type: string } }
    CollectionName: { name: name, in: path, required: true, schema: { type: string } }
    Id: { name: id, in: path, required: true, schema: { type: integer } }
    PeerId: { name: peer_id, in: path, required: true, schema: { type: integer } }
    AcceptDataLoss:
      name: accept_data_loss
      in: query
      description: If false, the request changes nothing, and its error describes the effects.
      schema: { type: boolean, default: false }
    DryRun:
      name: dry_run
      in: query
      description: Only validate and plan the operation.
      schema: { type: boolean, default: false }
    Full:
      name: full
      in: query
      description: Also upload the files that the previous backup has.
      schema: { type: boolean, default: false }
    SourceClusterId:
      name: source_cluster_id
      in: query
      description: The cluster that archived the collection. Defaults to this one, or else to the only one.
      schema: { type: string }
    SourceBackup:
      name: source_backup
      in: query
      description: Use only this scheduled backup and its log, which selects one of several histories.
      schema: { type: string }
    Wait:
      name: wait
      in: query
      description: If false, return once the operation has begun.
      schema: { type: boolean, default: true }

  responses:
    Error:
      description: After status 504, the outcome of the request is unknown.
      content:
        application/json:
          schema:
            type: object
            required: [status, time]
            properties:
              status: { type: object, required: [error], properties: { error: { type: string } } }
              time: { type: number }
    Document:
      description: An OpenAPI document
      content: { application/yaml: {} }
    Metrics:
      description: Prometheus's text format
      content: { text/plain: { schema: { type: string } } }
    Success:
      description: The change is committed
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { const: true } }
    Split:
      description: The split, or null
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { oneOf: [{ $ref: "#/components/schemas/Split" }, { type: "null" }] } }
    SplitPlan:
      description: What the split needs on each peer
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/SplitPlan" } }
    MigrationLock:
      description: The lock, or null
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { oneOf: [{ $ref: "#/components/schemas/MigrationLock" }, { type: "null" }] } }
    Overview:
      description: The cluster as the answering node sees it
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/Overview" } }
    History:
      description: One point for each interval in which a node ran
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties:
              result:
                type: object
                properties:
                  interval_seconds: { type: integer }
                  operations:
                    type: object
                    propertyNames: { enum: [search, read, write] }
                    additionalProperties: { type: array, items: { $ref: "#/components/schemas/HistoryPoint" } }
    SlowRequestList:
      description: The requests, slowest first
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties:
              result:
                type: object
                properties: { requests: { type: array, items: { $ref: "#/components/schemas/SlowRequest" } } }
    EventList:
      description: The events
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { type: array, items: { $ref: "#/components/schemas/Event" } } }
    TransferPlan:
      description: The transfers that the operation causes or cancels
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/TransferPlan" } }
    Recovery:
      description: The most up-to-date survivor and the removed peers
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/Recovery" } }
    Backup:
      description: The backup
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/Backup" } }
    BackupList:
      description: The backups
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { type: array, items: { $ref: "#/components/schemas/Backup" } } }
    Verification:
      description: The result of the verification
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/Verification" } }
    RestoreId:
      description: The id of the restore
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/RestoreId" } }
    TimeRestore:
      description: The restore
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { $ref: "#/components/schemas/TimeRestore" } }
    WindowList:
      description: The windows, oldest first
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { type: array, items: { $ref: "#/components/schemas/Window" } } }
    RestoreList:
      description: The restores
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Envelope"
            properties: { result: { type: array, items: { $ref: "#/components/schemas/Restore" } } }

  schemas:
    Split:
      type: object
      required: [split_id, collection_name, previous_shard_number, shard_number, state, replica_count,
        ready_replica_count, prepared_fraction, waits_for, cancellation_reason]
      properties:
        split_id: { type: integer }
        collection_name: { type: string }
        previous_shard_number: { type: integer }
        shard_number: { type: integer }
        state: { enum: [preparing, starting, finishing, cancelled] }
        replica_count: { type: integer, description: The replicas of the new shards }
        ready_replica_count: { type: integer, description: Those that are ready for the next state }
        prepared_fraction: { type: number, minimum: 0, maximum: 1 }
        waits_for: { type: [string, "null"] }
        cancellation_reason: { type: [string, "null"] }
    SplitPlan:
      type: object
      required: [split_id, collection_name, previous_shard_number, shard_number, peers]
      properties:
        split_id: { type: [integer, "null"], description: Null in a dry run }
        collection_name: { type: string }
        previous_shard_number: { type: integer }
        shard_number: { type: integer }
        peers:
          type: array
          items:
            type: object
            required: [peer_id, new_replica_count, required_bytes, free_bytes]
            properties:
              peer_id: { type: integer }
              new_replica_count: { type: integer }
              required_bytes: { type: integer }
              free_bytes: { type: [integer, "null"] }
    MigrationLock:
      type: object
      required: [token, source]
      properties:
        token: { type: string, format: uuid }
        source: { type: string, description: A lock replaces only one of the same source. }
    Envelope:
      type: object
      required: [result, status, time]
      properties:
        result: {}
        status: { const: ok }
        time: { type: number, description: Processing time in seconds }
    Overview:
      type: object
      required: [map_version, metadata_leader_id, throttle_bytes_per_second, nodes, shards,
        transfers, placement_problems]
      properties:
        cluster_version: { type: integer }
        map_version: { type: integer }
        metadata_leader_id: { type: [integer, "null"] }
        throttle_bytes_per_second: { type: [integer, "null"] }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        shards: { type: array, items: { $ref: "#/components/schemas/Shard" } }
        transfers: { type: array, items: { $ref: "#/components/schemas/Transfer" } }
        placement_problems: { type: array, items: { $ref: "#/components/schemas/PlacementProblem" } }
        cluster_conflicts: { type: array, items: { type: string } }
        backup_schedules: { type: array, items: { $ref: "#/components/schemas/Schedule" } }
        disk_waits: { type: array, items: { $ref: "#/components/schemas/DiskWait" } }
        majority_loss:
          type: [object, "null"]
          description: Set while the answering node refuses all writes, because it has no node majority
          required: [unreachable_peer_ids, advice, remedy]
          properties:
            unreachable_peer_ids: { type: array, items: { type: integer } }
            advice: { type: string }
            remedy: { $ref: "#/components/schemas/Remedy" }
        quorum_loss:
          type: [object, "null"]
          description: The metadata group if it has no reachable majority, or else the first such shard
          required: [unreachable_peer_ids, advice, remedy]
          properties:
            unreachable_peer_ids: { type: array, items: { type: integer } }
            advice: { type: string }
            remedy: { $ref: "#/components/schemas/Remedy" }
        outdated_peer_ids: { type: array, items: { type: integer } }
        warnings:
          type: array
          description: The problems that `liveshard status` prints
          items:
            type: object
            properties:
              label: { type: string }
              message: { type: string }
              advice: { type: [string, "null"] }
              remedy: { $ref: "#/components/schemas/Remedy" }
        splits: { type: array, items: { $ref: "#/components/schemas/Split" } }
        critical_racks:
          type: array
          description: The racks whose failure would leave the other nodes without the node majority
          items: { type: string }
    DiskWait:
      type: object
      description: Restarted nodes that wait for another node to confirm that their disks are current
      required: [waiting_peer_ids, awaited_peer_id, awaited_address, advice, remedy]
      properties:
        waiting_peer_ids: { type: array, items: { type: integer } }
        awaited_peer_id: { type: [integer, "null"] }
        awaited_address: { type: [string, "null"] }
        advice: { type: string }
        remedy: { $ref: "#/components/schemas/Remedy" }
    Remedy:
      type: [object, "null"]
      description: Ends a wait or an outage without the unreachable nodes
      required: [command, risk]
      properties:
        command: { type: string }
        risk: { type: string }
    Node:
      type: object
      required: [peer_id, peer_address, rack, is_reachable, is_metadata_voter, is_draining,
        is_fill_pending, max_downtime_seconds, replica_count, free_bytes]
      properties:
        peer_id: { type: integer }
        peer_address: { type: string }
        rack: { type: string }
        is_reachable: { type: boolean }
        relay_peer_id: { type: [integer, "null"] }
        is_disk_hung: { type: boolean }
        is_memory_full: { type: boolean }
        lag_ms: { type: integer }
        is_metadata_voter: { type: boolean }
        is_draining: { type: boolean }
        is_fill_pending: { type: boolean }
        max_downtime_seconds: { type: [integer, "null"] }
        rebuild_delay_seconds: { type: [integer, "null"], description: The time until the replicas of a node that is down are rebuilt }
        replica_count: { type: integer }
        free_bytes: { type: [integer, "null"] }
        supported_cluster_version: { type: [integer, "null"] }
    Shard:
      type: object
      required: [collection_name, shard_id, health, peer_ids, pinned_peer_ids, size_bytes,
        waiting_copy_count]
      properties:
        collection_name: { type: string }
        shard_id: { type: integer }
        health: { enum: [healthy, degraded, unavailable] }
        peer_ids: { type: array, items: { type: integer } }
        pinned_peer_ids: { type: array, items: { type: integer } }
        size_bytes: { type: integer }
        waiting_copy_count: { type: integer }
        critical_rack: { type: [string, "null"] }
        impaired_replicas:
          type: array
          items:
            type: object
            required: [peer_id, condition]
            properties:
              peer_id: { type: integer }
              condition:
                enum: [low_space, lagging, catching_up, disk_full, corrupt, unreported, recovering, recovering_corrupt, unreachable]
    PlannedTransfer:
      type: object
      required: [collection_name, shard_id, removed_peer_id, added_peer_id, cause, total_bytes]
      properties:
        collection_name: { type: string }
        shard_id: { type: integer }
        removed_peer_id: { type: [integer, "null"] }
        added_peer_id: { type: [integer, "null"] }
        cause: { enum: [rebuild, replication_factor, operator, drain, rebalance] }
        total_bytes: { type: integer }
    Transfer:
      $ref: "#/components/schemas/PlannedTransfer"
      required: [transfer_id, stage, is_cancellable, staged_bytes]
      properties:
        transfer_id: { type: integer }
        stage: { enum: [queued, running, suspended, blocked, finishing, aborting] }
        is_cancellable: { type: boolean }
        staged_bytes: { type: integer }
    PlacementProblem:
      type: object
      required: [collection_name, shard_id, reason]
      properties:
        collection_name: { type: string }
        shard_id: { type: integer }
        reason: { type: string }
    TransferPlan:
      type: object
      required: [transfers, placement_problems]
      properties:
        transfers: { type: array, items: { $ref: "#/components/schemas/PlannedTransfer" } }
        placement_problems: { type: array, items: { $ref: "#/components/schemas/PlacementProblem" } }
    HistoryPoint:
      type: object
      description: A failed request counts as infinitely slow. A quantile is null if it is infinite, or without requests
      properties:
        time: { type: integer, description: "The end of the interval, in seconds since the Unix epoch" }
        request_count: { type: integer }
        failure_count: { type: integer }
        p50_seconds: { type: [number, "null"] }
        p99_seconds: { type: [number, "null"] }
    SlowRequest:
      type: object
      properties:
        collection_name: { type: string }
        duration: { type: number, description: In seconds }
        datetime: { type: string, format: date-time }
        request_name: { type: string }
        approx_count: { type: integer, description: The slow requests with this shape }
        request_body: { type: object, properties: { shape: { type: string } } }
        outcome: { enum: [ok, client_error, refused, server_error, cancelled] }
        run_seconds: { type: number }
        stage_seconds: { type: object, additionalProperties: { type: number } }
    Event:
      type: object
      required: [time, map_version, level, message, peer_id, collection_name, shard_id, transfer_id]
      properties:
        time: { type: string, format: date-time }
        map_version: { type: integer }
        level: { enum: [info, warning] }
        message: { type: string }
        peer_id: { type: [integer, "null"] }
        collection_name: { type: [string, "null"] }
        shard_id: { type: [integer, "null"] }
        transfer_id: { type: [integer, "null"] }
    Operation:
      type: object
      minProperties: 1
      maxProperties: 1
      additionalProperties: false
      properties:
        drain:
          type: object
          required: [peer_ids]
          properties:
            peer_ids: { type: array, items: { type: integer } }
        cancel_drain:
          type: object
          required: [peer_ids]
          properties:
            peer_ids: { type: array, items: { type: integer } }
        start_maintenance:
          type: object
          required: [peer_ids, max_downtime_seconds]
          properties:
            peer_ids: { type: array, items: { type: integer } }
            max_downtime_seconds: { type: integer }
        end_maintenance:
          type: object
          required: [peer_ids]
          properties:
            peer_ids: { type: array, items: { type: integer } }
        rebalance:
          type: object
          properties:
            unpin: { type: boolean }
        throttle_transfers:
          type: object
          properties:
            bytes_per_second: { type: [integer, "null"] }
        cancel_transfers:
          type: object
          required: [transfer_ids]
          properties:
            transfer_ids: { type: array, items: { type: integer } }
    Recovery:
      type: object
      required: [source_peer_id, removed_peer_ids]
      properties:
        source_peer_id: { type: [integer, "null"] }
        removed_peer_ids: { type: array, items: { type: integer } }
    Backup:
      type: object
      required: [name, collection_name, creation_time, status, shard_number, points_count,
        size_bytes, uploaded_bytes, remaining_bytes]
      properties:
        name: { type: string }
        cluster_id: { type: string }
        collection_name: { type: string }
        creation_time: { type: string, format: date-time }
        status: { enum: [complete, incomplete] }
        is_scheduled: { type: boolean }
        shard_number: { type: integer }
        points_count: { type: integer }
        size_bytes: { type: integer }
        uploaded_bytes: { type: integer }
        remaining_bytes: { type: integer }
    Verification:
      type: object
      required: [valid, errors]
      properties:
        valid: { type: boolean }
        errors: { type: array, items: { type: string } }
    ScheduleRequest:
      type: object
      required: [interval_seconds, retention_seconds]
      properties:
        interval_seconds: { type: integer, minimum: 10 }
        retention_seconds: { type: integer, minimum: 10 }
    Schedule:
      type: object
      required: [collection_name, interval_seconds, retention_seconds, backup_age_seconds,
        archive_lag_seconds, needs_backup, windows]
      properties:
        collection_name: { type: string }
        interval_seconds: { type: integer }
        retention_seconds: { type: integer }
        backup_age_seconds: { type: [integer, "null"] }
        archive_lag_seconds: { type: [integer, "null"] }
        needs_backup: { type: boolean, description: "The present is in a gap, which the next backup ends" }
        fork_time: { type: string, description: "Until when a copy of the cluster wrote the archive. No backup expires while it is present" }
        windows: { type: array, items: { $ref: "#/components/schemas/Window" } }
    Window:
      type: object
      required: [start_time, end_time]
      properties:
        start_time: { type: string, format: date-time }
        end_time: { type: string, format: date-time }
    TimeRestoreRequest:
      type: object
      required: [collection_name, time]
      properties:
        collection_name: { type: string }
        time: { type: string, description: "An RFC 3339 time with an offset, or `latest`" }
        replication_factor: { type: [integer, "null"] }
    TimeRestore:
      type: object
      required: [id, time, backup]
      properties:
        id: { type: [integer, "null"] }
        time: { type: string, format: date-time }
        backup: { type: string }
    RestoreRequest:
      type: object
      required: [collection_name]
      properties:
        collection_name: { type: string }
        replication_factor: { type: [integer, "null"] }
    RestoreId:
      type: object
      required: [id]
      properties:
        id: { type: [integer, "null"] }
    Restore:
      type: object
      required: [id, collection_name, shard_id, status, error, staged_bytes, total_bytes]
      properties:
        id: { type: integer }
        collection_name: { type: string }
        shard_id: { type: [integer, "null"] }
        status: { enum: [running, completed, aborted] }
        error: { type: [string, "null"] }
        staged_bytes: { type: integer }
        total_bytes: { type: integer }
