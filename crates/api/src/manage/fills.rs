//! `/_epochal/fills`: how `epochal restore` and `import --from` hold their indexes, and how operators see that.

use super::alias_definitions;
use crate::reply::Reply;
use crate::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_gateway::Reader;
use epochal_model::{Fill, FillChange, FillPhase, FillToken};
use serde_json::{Value as Json, json};

pub async fn list(mut request: Request<'_>) -> Result<Reply> {
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let describe = |reader: Reader| async move {
        let fills = reader.fills().map(|(fill, index)| {
            let aliases = alias_definitions::describe(&Vec::from_iter(&fill.aliases));
            json!({"index": index.name, "phase": fill.phase.name(), "running": fill.token.is_some(), "aliases": aliases})
        });
        Ok(Ok(json!({"fills": Vec::from_iter(fills)})))
    };
    Ok(Reply::of_read(request.read(options, describe).await?, |body, _| Reply::ok(&body)))
}

pub async fn change(request: Request<'_>) -> Result<Reply> {
    let (verb, options) = request.object("fills")?.only()?;
    let mut options = Object::new("fill action", options)?;
    let change = match verb.as_str() {
        "replace" => {
            FillChange::BeginReplacing(take(&mut options, "index", text)?, take(&mut options, "token", token)?)
        }
        "advance" => {
            let (from, to) = (take(&mut options, "from", token)?, take(&mut options, "to", token)?);
            FillChange::Advance(from, to, take(&mut options, "phase", phase)?)
        }
        "renew" => FillChange::Renew(take(&mut options, "job", job)?),
        "abandon" => FillChange::Abandon(take(&mut options, "job", job)?),
        "finish" => FillChange::Finish {
            tokens: take(&mut options, "tokens", tokens)?,
            unfinished: take(&mut options, "unfinished", tokens)?,
            gives_aliases: take(&mut options, "aliases", Json::as_bool)?,
        },
        _ => return Err(Failure::malformed(format!("[fills] does not support [{verb}]"))),
    };
    options.finish()?;
    submit(request, change).await
}

pub async fn cancel(request: Request<'_>, index: &str) -> Result<Reply> {
    request.object("fills")?.finish()?;
    submit(request, FillChange::Cancel(index.into())).await.map_err(|failure| failure.about(index))
}

/// Reads the `fill` of a new index.
pub fn parse(_: &str, json: Json) -> Result<Fill> {
    let mut fill = Object::new("fill", json)?;
    let (token, phase) = (Some(take(&mut fill, "token", token)?), take(&mut fill, "phase", phase)?);
    let mut aliases = json::members("aliases", fill.require("aliases")?)?;
    let mut withheld = fill.read("withheld", json::strings)?.unwrap_or_default();
    withheld.retain(|name| !aliases.contains_key(name) && aliases.insert(name.clone(), json!({})).is_none());
    let aliases = alias_definitions::parse_members(aliases)?;
    if aliases.len() > epochal_gateway::MAX_ALIASES {
        return Err(Failure::illegal("[fill] has more aliases than a cluster holds"));
    }
    aliases.iter().try_for_each(|alias| epochal_model::check_alias_name(&alias.name))?;
    fill.finish().map(|()| Fill { token, phase, aliases, withheld: epochal_compat::Since(withheld) })
}

async fn submit(request: Request<'_>, change: FillChange) -> Result<Reply> {
    request.params.finish()?;
    request.gateway.change_fills(change, request.key_of_whole()?, request.deadline.left()).await?;
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

fn take<T>(object: &mut Object, key: &str, read: impl Fn(&Json) -> Option<T>) -> Result<T> {
    read(&object.require(key)?).ok_or_else(|| Failure::malformed(format!("the [{key}] of a fill is not valid")))
}

fn text(json: &Json) -> Option<String> {
    json.as_str().map(String::from)
}

fn token(json: &Json) -> Option<FillToken> {
    FillToken::parse(json.as_str()?)
}

fn tokens(json: &Json) -> Option<Vec<FillToken>> {
    json.as_array()?.iter().map(token).collect()
}

/// Only the action `replace` begins a fill that replaces.
fn phase(json: &Json) -> Option<FillPhase> {
    FillPhase::parse(json.as_str()?).filter(|&phase| phase != FillPhase::Replacing)
}

fn job(json: &Json) -> Option<u64> {
    json.as_str()?.parse().ok()
}
