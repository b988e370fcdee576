package io.callswitch.shard.routing;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.proto.Failure;
import java.util.List;

/** Converts between a {@link Problem} and its wire and disk form. */
public final class Failures {
    /** A detail may quote a request's values, and is stored with the outcome. */
    private static final int MAX_DETAIL_LENGTH = 1000;

    private Failures() {}

    public static Failure createFailure(ErrorCode code, String detail) {
        return toFailure(new Problem(code, detail));
    }

    public static Failure createNotFound(String targetId) {
        return createFailure(ErrorCode.CALL_NOT_FOUND, "No call or conference has the id " + targetId + ".");
    }

    public static Failure toFailure(Problem problem) {
        String detail = problem.detail();
        return Failure.newBuilder()
                .setCode(problem.code().name())
                .setDetail(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)))
                .setCallId(problem.callId())
                .addAllSuccessors(problem.successors())
                .build();
    }

    public static Problem toProblem(Failure failure) {
        return new Problem(
                ErrorCode.valueOf(failure.getCode()),
                failure.getDetail(),
                failure.getCallId(),
                List.copyOf(failure.getSuccessorsList()));
    }

    /** Returns whether {@code failure} concerns one attempt only, so that a retry may succeed. */
    public static boolean isRefusal(Failure failure) {
        return ErrorCode.valueOf(failure.getCode()).getOutcome() == ErrorCode.Outcome.REFUSED;
    }
}
