package io.callswitch.shard.routing;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.Failure;
import java.util.List;

/** Converts between a {@link Problem} and its wire and disk form. */
public final class Failures {
    /** A detail may quote a request's values, and is stored with the outcome. */
    private static final int MAX_DETAIL_LENGTH = 1000;

    private static final int USUAL_BYTES = 96;

    private Failures() {}

    public static Problem createNotFound(String targetId) {
        return new Problem(
                ErrorCode.CALL_NOT_FOUND, truncateDetail("No call or conference has the id " + targetId + "."));
    }

    public static Problem createExpired(String targetId) {
        return new Problem(ErrorCode.REQUEST_EXPIRED, targetId + " is closed, and its outcomes are no longer stored.");
    }

    public static Problem createLegNotFound(String legId) {
        return new Problem(ErrorCode.CALL_NOT_FOUND, truncateDetail("No leg has the id " + legId + "."));
    }

    /** Returns an encoded {@link Failure}. */
    public static ByteString encodeProblem(Problem problem) {
        var output = new WireWriter(USUAL_BYTES);
        output.writeString(Failure.CODE_FIELD_NUMBER, problem.code().name());
        output.writeString(Failure.DETAIL_FIELD_NUMBER, truncateDetail(problem.detail()));
        output.writeStrings(Failure.SUCCESSORS_FIELD_NUMBER, problem.successors());
        output.writeString(Failure.CALL_ID_FIELD_NUMBER, problem.callId());
        output.writeVarint(Failure.RETRY_AFTER_MILLIS_FIELD_NUMBER, problem.retryAfterMillis());
        return output.toByteString();
    }

    public static Problem decodeProblem(ByteString encoded) {
        WireReader input = WireReader.wrapContent(encoded);
        ErrorCode code = ErrorCode.valueOf(input.readString(Failure.CODE_FIELD_NUMBER));
        String detail = input.readString(Failure.DETAIL_FIELD_NUMBER);
        List<String> successors = input.readStrings(Failure.SUCCESSORS_FIELD_NUMBER);
        String callId = input.readString(Failure.CALL_ID_FIELD_NUMBER);
        int retryAfterMillis = (int) input.readVarint(Failure.RETRY_AFTER_MILLIS_FIELD_NUMBER);
        return new Problem(code, detail, callId, successors, retryAfterMillis, /* offsetLost= */ false);
    }

    /** Returns whether {@code problem} concerns one attempt only, so that a retry may succeed. */
    public static boolean isRefusal(Problem problem) {
        return problem.code().getOutcome() == ErrorCode.Outcome.REFUSED;
    }

    private static String truncateDetail(String detail) {
        return detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH));
    }
}
