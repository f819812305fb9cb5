//! A refusal as an HTTP answer.

use crate::{Code, Problem};
use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = match self.code {
            Code::Invalid => StatusCode::BAD_REQUEST,
            Code::Unauthorized => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::NotFound | Code::NotYet => StatusCode::NOT_FOUND,
            Code::Conflict | Code::Closed | Code::Taken | Code::Policy => StatusCode::CONFLICT,
            Code::Unconfirmed => StatusCode::PRECONDITION_REQUIRED,
            Code::CheckFailed => StatusCode::UNPROCESSABLE_ENTITY,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::Unavailable | Code::Pending => StatusCode::SERVICE_UNAVAILABLE,
        };
        let advice = match self.code {
            Code::Unavailable | Code::Pending => Some([(header::RETRY_AFTER, "1")]),
            Code::Unauthorized => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            _ => None,
        };
        (status, advice, Json(self)).into_response()
    }
}
