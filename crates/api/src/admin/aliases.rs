//! Listing and changing aliases.

use liveshard_model::{Alias, AliasOperation, Result, Service};
use qdrant_client::qdrant::{self as proto, alias_operations::Action};

use crate::{client_context::check_read_access, errors::require_field};

/// Lists the aliases of `collection_name`, or all aliases if it is `None`. The client must have access
/// to both names of an alias.
pub async fn list_aliases(
    service: &dyn Service,
    collection_name: Option<&str>,
) -> Result<proto::ListAliasesResponse> {
    let aliases = service
        .list_aliases()
        .await?
        .into_iter()
        .filter(|alias| collection_name.is_none_or(|name| alias.collection_name == name))
        .filter(|alias| {
            [&alias.alias_name, &alias.collection_name]
                .iter()
                .all(|name| check_read_access(name).is_ok())
        })
        .map(|alias| proto::AliasDescription {
            alias_name: alias.alias_name,
            collection_name: alias.collection_name,
        })
        .collect();
    Ok(proto::ListAliasesResponse {
        aliases,
        ..Default::default()
    })
}

pub async fn update_aliases(
    service: &dyn Service,
    request: proto::ChangeAliases,
    force: bool,
) -> Result<()> {
    let operations = request
        .actions
        .into_iter()
        .map(convert_operation)
        .collect::<Result<_>>()?;
    service.update_aliases(operations, force).await
}

fn convert_operation(operation: proto::AliasOperations) -> Result<AliasOperation> {
    Ok(match require_field(operation.action, "action")? {
        Action::CreateAlias(action) => AliasOperation::Create(Alias {
            alias_name: action.alias_name,
            collection_name: action.collection_name,
        }),
        Action::RenameAlias(action) => AliasOperation::Rename {
            old_alias_name: action.old_alias_name,
            new_alias_name: action.new_alias_name,
        },
        Action::DeleteAlias(action) => AliasOperation::Delete {
            alias_name: action.alias_name,
        },
    })
}
