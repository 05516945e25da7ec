//! Handlers for collections, payload indexes and aliases.

use liveshard_model::{Error, FieldSchema, JsonPath, Result};
use qdrant_client::qdrant as proto;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    call::Call,
    points::{UpdateResult, parse_update_status},
};
use crate::admin::{
    aliases, collection_info, collections,
    json_form::{JsonEnum, JsonForm},
    payload_indexes::{self, FIELD_TYPE},
    tuning::convert_metadata,
    vector_names,
};

pub async fn list_collections(call: Call) -> Result<Value> {
    let names = collections::list_collections(&*call.service).await?;
    let collections: Value = names.iter().map(|name| json!({"name": name})).collect();
    Ok(json!({"collections": collections}))
}

pub async fn get_collection(call: Call) -> Result<impl Serialize> {
    let info = call
        .service
        .get_collection_info(call.get_collection_name())
        .await?;
    let description = collection_info::describe_collection(&info)?;
    let mut json = description.to_json().unwrap_or_default();
    if !description.warnings.is_empty() {
        json["warnings"] = description.warnings.to_json().into();
    }
    if !info.estimated_recalls.is_empty() {
        json["estimated_recall"] = json!(info.estimated_recalls);
    }
    if let Some(config) = json["config"].as_object_mut() {
        config.entry("quantization_config").or_insert(Value::Null);
        // Through gRPC, clients read empty metadata as absent. Make REST agree.
        let metadata = collection_info::describe_metadata(&info.config)?;
        if !metadata.is_empty() {
            config.insert("metadata".into(), metadata.to_json().into());
        }
    }
    Ok(json)
}

pub async fn check_existence(call: Call) -> Result<Value> {
    let exists = collections::has_collection(&*call.service, call.get_collection_name()).await?;
    Ok(json!({"exists": exists}))
}

pub async fn create_collection(mut call: Call) -> Result<bool> {
    let body: Value = call.parse_body().await?;
    let request = proto::CreateCollection {
        collection_name: call.get_collection_name().into(),
        ..JsonForm::from_json(&body, "body")?
    };
    let metadata = convert_metadata(&body["metadata"])?;
    collections::create_collection(&*call.service, request, metadata).await?;
    Ok(true)
}

pub async fn update_collection(mut call: Call) -> Result<bool> {
    let body: Value = call.parse_body().await?;
    let request = proto::UpdateCollection {
        collection_name: call.get_collection_name().into(),
        ..JsonForm::from_json(&body, "body")?
    };
    let metadata = convert_metadata(&body["metadata"])?;
    collections::update_collection(&*call.service, request, metadata).await?;
    Ok(true)
}

pub async fn delete_collection(call: Call) -> Result<bool> {
    call.service
        .delete_collection(call.get_collection_name(), call.parse_flag("force")?)
        .await
}

pub async fn create_index(mut call: Call) -> Result<UpdateResult> {
    #[derive(Deserialize)]
    struct IndexBody {
        field_name: String,
        #[serde(alias = "field_type")]
        field_schema: Value,
    }

    let IndexBody {
        field_name,
        field_schema,
    } = call.parse_body().await?;
    let request = build_index_request(field_name, &field_schema)?;
    let (key, schema) = payload_indexes::convert_index(request)?;
    set_index(&call, key, Some(schema)).await
}

async fn set_index(
    call: &Call,
    key: JsonPath,
    schema: Option<FieldSchema>,
) -> Result<UpdateResult> {
    let status = parse_update_status(call)?;
    let (service, name) = (&call.service, call.get_collection_name());
    match call.parse_migration_token()? {
        None => payload_indexes::set_index(&**service, name, key, schema).await?,
        Some(token) => {
            service
                .set_payload_index_with_token(name, key, schema, token)
                .await?
        }
    }
    Ok(UpdateResult {
        operation_id: None,
        status,
    })
}

pub fn build_index_request(
    field_name: String,
    field_schema: &Value,
) -> Result<proto::CreateFieldIndexCollection> {
    let mut request = proto::CreateFieldIndexCollection {
        field_name,
        ..Default::default()
    };
    if field_schema.is_object() {
        request.field_index_params = JsonForm::from_json(field_schema, "field_schema")?;
    } else {
        request.field_type = Some(i32::from_json_name(
            field_schema,
            "field_schema",
            FIELD_TYPE,
        )?);
    }
    Ok(request)
}

pub async fn delete_index(call: Call) -> Result<UpdateResult> {
    set_index(&call, call.parse_path_param("field_name")?, None).await
}

pub async fn create_vector_name(mut call: Call) -> Result<UpdateResult> {
    let (status, config) = (parse_update_status(&call)?, call.parse_message().await?);
    let (name, vector_name) = (
        call.get_collection_name(),
        call.parse_path_param("vector_name")?,
    );
    vector_names::create_vector_name(&*call.service, name, vector_name, config).await?;
    Ok(UpdateResult {
        operation_id: None,
        status,
    })
}

pub async fn delete_vector_name(call: Call) -> Result<UpdateResult> {
    let status = parse_update_status(&call)?;
    let (name, vector_name) = (
        call.get_collection_name(),
        call.parse_path_param("vector_name")?,
    );
    vector_names::delete_vector_name(&*call.service, name, vector_name).await?;
    Ok(UpdateResult {
        operation_id: None,
        status,
    })
}

/// An unset variable in a script gives the same path, so it never removes the only vector.
pub async fn delete_unnamed_vector(call: Call) -> Result<UpdateResult> {
    let (status, name) = (parse_update_status(&call)?, call.get_collection_name());
    let config = call.service.get_collection_config(name).await?;
    if config.vectors.keys().eq([""]) {
        return Err(Error::InvalidInput(format!(
            "the path names the unnamed vector, which is the only vector of `{name}`. Add its successor first"
        )));
    }
    vector_names::delete_vector_name(&*call.service, name, String::new()).await?;
    Ok(UpdateResult {
        operation_id: None,
        status,
    })
}

pub async fn list_aliases(call: Call) -> Result<impl Serialize> {
    Ok(aliases::list_aliases(&*call.service, None).await?.to_json())
}

pub async fn list_collection_aliases(call: Call) -> Result<impl Serialize> {
    let name = Some(call.get_collection_name());
    Ok(aliases::list_aliases(&*call.service, name).await?.to_json())
}

pub async fn update_aliases(mut call: Call) -> Result<bool> {
    let name = call.get_collection_name();
    if name != "aliases" {
        return Err(Error::NotFound(format!(
            "no route matches POST /collections/{name}"
        )));
    }
    let request = call.parse_message().await?;
    aliases::update_aliases(&*call.service, request, call.parse_flag("force")?).await?;
    Ok(true)
}
